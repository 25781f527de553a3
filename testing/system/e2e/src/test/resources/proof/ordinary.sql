CREATE EXTENSION citext;
CREATE DOMAIN address AS citext;
CREATE DOMAIN birthday AS date;
CREATE TYPE rank AS ENUM ('guest', 'admin');
CREATE TYPE wordrange AS RANGE (subtype = text);
CREATE SCHEMA auth;
CREATE SCHEMA other;

CREATE TABLE person (
  id int PRIMARY KEY, tenant int, name varchar(20), email citext, spare address, born birthday,
  shown text GENERATED ALWAYS AS (upper(name)) STORED, bytes text COLLATE "C",
  words tsvector GENERATED ALWAYS AS (to_tsvector('simple', name)) STORED,
  stay daterange, seats int4range, prices numrange, shift tstzrange, doc jsonb);
CREATE INDEX ON person (tenant);
CREATE INDEX ON person (email);
CREATE INDEX ON person (tenant, spare);
CREATE INDEX ON person (shown);
INSERT INTO person (id, tenant, name, email, spare, born, bytes, stay, seats, prices, shift, doc)
SELECT n, n % 3, 'n' || n, (ARRAY['Ann', 'ANN', 'bo', 'Éva', 'İz', NULL])[1 + n % 6], 'aNN', '2027-01-03', 'É',
  daterange(date '2027-01-01' + n % 4, date '2027-01-04' + n % 3), int4range(n % 3, 2 + n % 4),
  numrange(n % 2, 1.0 + n % 3, (ARRAY['[]', '[)', '(]', '()', '[]'])[1 + n % 5]), '[2027-01-02,)',
  jsonb_build_object('a', ARRAY[n % 3, 2], 'b', jsonb_build_object('a', 'x'))
FROM generate_series(1, 24) n;

CREATE TABLE member (who text, tenant int, rank rank, PRIMARY KEY (who, tenant));
CREATE TABLE other.member (LIKE member INCLUDING ALL);
INSERT INTO member VALUES ('web', 1, 'admin'), ('web', 2, 'guest'), ('app', 0, 'admin');
INSERT INTO other.member VALUES ('web', 0, 'admin');

CREATE FUNCTION me() RETURNS int LANGUAGE sql STABLE AS $$ SELECT current_setting('app.tenant')::int $$;
CREATE FUNCTION auth.may(t int) RETURNS bool LANGUAGE sql STABLE AS $$ SELECT t = public.me() $$;
CREATE FUNCTION auth.mine() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER SET search_path = ''
  AS $$ SELECT tenant FROM public.member WHERE who = 'web' $$;
CREATE FUNCTION auth.has(wanted rank, t int) RETURNS bool LANGUAGE sql STABLE
  AS $$ SELECT EXISTS (SELECT 1 FROM member WHERE who = current_user AND tenant = t AND rank = wanted) $$;
CREATE TABLE task (id int PRIMARY KEY, tenant int);
CREATE INDEX ON task (tenant);
INSERT INTO task SELECT n, nullif(n % 4, 3) FROM generate_series(1, 12) n;
ALTER TABLE task ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON task USING (auth.may(tenant));
CREATE VIEW colleague AS SELECT id FROM person WHERE tenant = me();
CREATE VIEW ann AS SELECT id FROM person WHERE email = 'ann';

CREATE TABLE rare (
  id int PRIMARY KEY, l line, s lseg, b box, boxes box[], p path, g polygon, c circle, price money,
  prices money[], page xml, wal pg_lsn, writer xid8, route jsonpath, days datemultirange, words wordrange,
  many wordmultirange);
INSERT INTO rare VALUES
  (1, '{1,-0.5,1e30}', '[(0,0),(1,2.5)]', '(0,0),(1,1)', '{(0,0),(1,1);NULL;(2,2),(3,3)}', '[(0,0),(1,1)]',
   '((0,0),(1,1),(2,0))', '<(1,2),3>', 1234567.8, '{1000,-1}', '<?xml version="1.1"?><a>é</a>', 'FFFFFFFF/A',
   '18446744073709551615', '$.a[*] ? (@ > 1)', '{[2027-01-01,2027-01-05],[2028-01-01,)}', '["a \"b\\","z,)"]',
   '{["",b),(c,d]}'),
  (2, NULL, NULL, NULL, '{}', '((0,0))', NULL, NULL, '-92233720368547758.08', NULL,
   E'<?xml version="1.0" encoding="UTF-8"?>\n<b/>', '0/0', '0', '$', '{}', 'empty', NULL);

GRANT USAGE ON SCHEMA auth, other TO PUBLIC;
GRANT SELECT ON ALL TABLES IN SCHEMA public, other TO PUBLIC;
