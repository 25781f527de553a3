\set hotel random_zipfian(1, :hotels, 1.001)
SELECT id, city_id, name, stars, address FROM hotels WHERE id = :hotel;
