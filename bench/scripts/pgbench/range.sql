\set hotel random_zipfian(1, :hotels, 1.001)
\set day random_exponential(0, 357, 12)
\set until :day + random(1, 7)
SELECT night, price_cents, free_rooms FROM nights WHERE hotel_id = :hotel AND night >= DATE '2030-01-01' + CAST(:day AS integer) AND night < DATE '2030-01-01' + CAST(:until AS integer) ORDER BY night;
