-- A city's cheapest hotels with a room free.
\set city random(1, 3)
SELECT h.name, min(n.price_cents) AS cheapest
FROM hotels h JOIN nights n ON n.hotel_id = h.id
WHERE h.city_id = :city AND n.free_rooms > 0
GROUP BY h.id, h.name ORDER BY cheapest LIMIT 10;
