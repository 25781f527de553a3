CREATE EXTENSION pg_trgm;
CREATE SCHEMA other;
CREATE DOMAIN stamp AS timestamptz DEFAULT now();
CREATE TABLE doc (id int PRIMARY KEY, tenant int, body text, at timestamptz, age int, version int);
INSERT INTO doc SELECT n, n % 3, (ARRAY['red fox', 'running dogs', 'the red dog', 'foxes run'])[1 + n % 4],
  timestamptz '2027-01-01 00:00Z' + n * interval '7 h', n, 1 FROM generate_series(1, 40) n;
CREATE INDEX ON doc USING gin (to_tsvector('english', body));
ALTER TABLE doc ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON doc USING (tenant = current_setting('app.tenant', true)::int);
CREATE TABLE other.doc AS SELECT * FROM doc WHERE id < 9;
CREATE TABLE account (id int PRIMARY KEY, balance int, moves int);
INSERT INTO account SELECT n, 100, 0 FROM generate_series(1, 10) n;
CREATE UNLOGGED TABLE scratch (id int PRIMARY KEY);
CREATE SEQUENCE counter;
SELECT nextval('counter');
CREATE MATERIALIZED VIEW totals AS SELECT tenant, count(*), max(body), now() > min(at) AS past FROM doc GROUP BY tenant;
CREATE FUNCTION score(t text) RETURNS text STABLE LANGUAGE plpgsql AS $$BEGIN RETURN length(t); END$$;
CREATE VIEW found AS SELECT id, score(body) FROM doc;
CREATE VIEW port AS SELECT current_setting('port') AS value;
CREATE VIEW recent AS SELECT id FROM doc WHERE at < current_timestamp;
CREATE VIEW recovering AS SELECT pg_is_in_recovery();
CREATE FUNCTION where_am_i() RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT current_setting('port')$$;
CREATE FUNCTION remember(t text) RETURNS text STABLE LANGUAGE sql AS $$SELECT set_config('app.last', t, false)$$;
CREATE FUNCTION try_to_write() RETURNS bool LANGUAGE plpgsql AS $$
  BEGIN UPDATE account SET moves = moves WHERE id = 1; RETURN true; EXCEPTION WHEN OTHERS THEN RETURN false; END$$;
GRANT USAGE ON SCHEMA other TO PUBLIC;
GRANT SELECT ON ALL TABLES IN SCHEMA public, other TO PUBLIC;
