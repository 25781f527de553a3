CREATE EXTENSION vector;
CREATE SCHEMA gis;
CREATE EXTENSION postgis SCHEMA gis;
CREATE EXTENSION pg_trgm;
GRANT USAGE ON SCHEMA gis TO PUBLIC;
CREATE TABLE place (
  id serial PRIMARY KEY, v vector, h halfvec(3), s sparsevec, vs vector[], shape gis.geometry,
  spot gis.geography(Point), shapes gis.geometry[]);
CREATE TABLE label (id int PRIMARY KEY, name text, tags text[]);
INSERT INTO label VALUES (1, 'a b', '{a}');
ALTER TABLE place OWNER TO app;
ALTER TABLE label OWNER TO app;
CREATE PROCEDURE add_places() LANGUAGE sql AS $$
  INSERT INTO place (v, h, s, vs, shape, spot, shapes)
  SELECT v, ARRAY[random() * 65000, -random() * 1e-5, 0], v, ARRAY[v, NULL, '[1]'], shape,
    gis.st_point(random() * 180, -random() * 90), ARRAY[shape, NULL, shape]
  FROM (
    SELECT ARRAY[(random() - 0.5) * 10 ^ (random() * 70 - 35), 0, n, '-0', random()]::vector AS v,
      (ARRAY['POINT EMPTY', 'SRID=3857;POINT(1 2 3 4)', 'LINESTRING M (0 0 1, 1 1 2)', NULL,
        'GEOMETRYCOLLECTION(POINT(1 1), POLYGON((0 0, 1 0, 1 1, 0 0)))', 'CIRCULARSTRING(0 0, 1 1, 2 0)'
      ])[1 + n % 6]::gis.geometry AS shape
    FROM generate_series(1, 300) n) made
$$;
SELECT setseed(0.5);
CALL add_places();
