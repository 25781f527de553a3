-- A write transaction that leaves the sample data as it was.
\set id random(1, 20)
BEGIN;
UPDATE hotels SET stars = stars WHERE id = :id;
END;
