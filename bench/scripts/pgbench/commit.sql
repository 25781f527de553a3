\set hotel random(1, :hotels)
\set day random(0, 364)
\set cents random(4000, 34000)
UPDATE nights SET price_cents = :cents WHERE hotel_id = :hotel AND night = DATE '2030-01-01' + CAST(:day AS integer);
