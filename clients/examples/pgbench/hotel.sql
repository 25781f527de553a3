-- One hotel of the sample data.
\set id random(1, 20)
SELECT name, stars FROM hotels WHERE id = :id;
