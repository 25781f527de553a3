\set city random_zipfian(1, :hotels / 100, 1.001)
\set day random_exponential(0, 357, 12)
\set stay random(1, 7)
\set until :day + :stay
SELECT h.id, h.name, sum(n.price_cents) AS total FROM hotels h JOIN nights n ON n.hotel_id = h.id WHERE h.city_id = :city AND n.night >= DATE '2030-01-01' + CAST(:day AS integer) AND n.night < DATE '2030-01-01' + CAST(:until AS integer) AND n.free_rooms > 0 GROUP BY h.id, h.name HAVING count(*) = :stay ORDER BY total, h.id LIMIT 20;
