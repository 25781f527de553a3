-- Fernway's skew for writes, Zipf 0.7, by its inverse distribution: pgbench has no Zipf below 1.
\set hotel 1 + int((:hotels - 1) * pow(random(0, 999999) / 1000000.0, 1 / 0.3))
\set day random_exponential(0, 357, 12)
\set cents random(4000, 34000)
UPDATE nights SET price_cents = :cents WHERE hotel_id = :hotel AND night = DATE '2030-01-01' + CAST(:day AS integer);
