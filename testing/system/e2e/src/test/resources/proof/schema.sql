CREATE EXTENSION citext;
CREATE EXTENSION hstore;
CREATE EXTENSION ltree;
CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy', 'a b');
CREATE TYPE size AS ENUM ('small', 'ok');
CREATE DOMAIN code AS varchar(8) CHECK (VALUE <> '');
CREATE DOMAIN feeling AS mood;
CREATE COLLATION loose (provider = icu, locale = 'und-u-ks-level1', deterministic = false);

CREATE TABLE kinds (
  id int PRIMARY KEY, gone int, r real, d float8, b bytea, t time(3), c char(4), m mood, s size,
  k code, f feeling, n numeric(6, 2), day date, at timestamptz);
ALTER TABLE kinds DROP gone;
CREATE INDEX ON kinds (m);
CREATE INDEX ON kinds (c);
INSERT INTO kinds VALUES
  (1, 1.1, 0.1, '\x00ff10', '01:02:03.45', 'ab', 'happy', 'ok', 'x', 'ok', 1.5, '2020-01-02', '2020-01-02 03:04+00'),
  (2, 1234567, 1e20, '', '24:00', 'ab c', 'sad', 'small', 'y', 'sad', 2, '2020-02-01', 'infinity'),
  (3, 1e-5, -0.3, 'abc', '00:00', E'ab\t', 'a b', 'ok', 'Z', 'ok', 0, '0001-01-01 BC', '1900-01-01+00'),
  (4, 'NaN', 0.2, '\x00', '13:00', 'é', 'ok', 'ok', 'x', 'happy', -1, '2020-02-01', '2020-07-01+00');
INSERT INTO kinds (id) VALUES (5);

CREATE TABLE reals (id serial PRIMARY KEY, r real);
SELECT setseed(0.5);
INSERT INTO reals (r) SELECT (random() - 0.5) * 10 ^ (random() * 78 - 40) FROM generate_series(1, 3000);
INSERT INTO reals (r) SELECT 2 ^ n FROM generate_series(-149, 127) n;
INSERT INTO reals (r) SELECT 10 ^ n FROM generate_series(-44, 38) n;

CREATE TABLE carried (
  id int PRIMARY KEY, j json, jb jsonb, i interval, ip inet, net cidr, mac macaddr, bits varbit(12),
  tz timetz, p point, words tsvector, h hstore, ci citext, path ltree, o oid, nm name, pad bpchar,
  span tstzrange, ints int4range, moods mood[], grid int[][], tags text[], ips inet[], codes code[],
  docs jsonb[], nums numeric[], price money, doc xml);
INSERT INTO carried VALUES
  (1, '{"a":  1}', '{"b": [1, 2.50], "a": null}', '1 year 2 days -03:04:05.6', '10.0.0.1', '10.0.0.0/8',
   '08:00:2b:01:02:03', '101000111', '01:02:03.5+05:30', '(1.5,-2e30)', $$a:1A,2 'it''s':3C,4B 'b\\c' z$$,
   'a=>1, "b \"c"=>NULL', 'Hello', 'a.b', 4000000000, 'x', 'a  ', '[2020-01-01 00:00+00,)', '[1,5]',
   '{sad,"a b",NULL}', '{{1,2},{3,NULL}}', '{a,"b c","",NULL,"null"}', '{::1,1.2.3.4/8}', '{x}',
   ARRAY['{"a": "b"}'::jsonb], '{1.50}', 3, '<a/>'),
  (2, '[]', '"é"', '0', '::ffff:1.2.3.4', '2001:db8::/32', 'ff:ff:ff:ff:ff:ff', '', '23:00-00:00:01', '(0,0)',
   '', '', 'hello', '', 0, '', '', 'empty', '(,3)', '{}', '[0:1]={1,2}', '{}', '{}', '{}', '{}', '{}', 0, '');
INSERT INTO carried (id, ip) VALUES
  (3, '::'), (4, '1:0:0:2:0:0:3:4/64'), (5, '1:0:2:3:4:5:6:7'), (6, '::1.2.3.4'), (7, '::2'), (8, '1::'),
  (9, '10.0.0.1'), (10, NULL), (11, '0:0:1::'), (12, '::1:0:0');

CREATE TABLE posts (
  id int PRIMARY KEY, kind int, title text, tags text[], labels varchar(5)[], scores int[], m mood,
  moods mood[], meta jsonb, at timestamptz);
INSERT INTO posts VALUES
  (1, 1, 'Hello', '{a,"b c",H%}', '{x,y}', '{1,NULL}', 'ok', '{sad,"a b"}', '{"n": 2}', '2027-03-28 00:30+00'),
  (2, 1, 'élan', '{}', '{}', '{7}', 'a b', '{}', '{"n": "x"}', '2027-01-31 23:30+00'),
  (3, 2, 'hello', '{a,A,NULL}', NULL, NULL, NULL, '{NULL}', '[]', NULL);

CREATE TABLE plans (id int PRIMARY KEY, said text, at timestamptz, opens time, tz timetz);
INSERT INTO plans VALUES (1, 'now', '2020-01-01+00', '13:00', '13:00+00');

CREATE TABLE unchecked (a int UNIQUE, b int);
ALTER TABLE unchecked REPLICA IDENTITY FULL;
INSERT INTO unchecked VALUES (NULL, 1), (NULL, 2), (3, 3);
DO $$BEGIN IF current_setting('server_version_num')::int >= 180000 THEN
  EXECUTE 'ALTER TABLE unchecked ADD CONSTRAINT later NOT NULL a NOT VALID';
END IF; END$$;

CREATE TABLE keyed (c char(3), m mood, b bytea, v int, PRIMARY KEY (c, m, b));
INSERT INTO keyed VALUES ('a', 'ok', '\x01', 1), ('a', 'sad', '\x02', 2), ('abc', 'happy', '', 3);
CREATE TABLE unique_only (a int NOT NULL UNIQUE, b int);
ALTER TABLE unique_only REPLICA IDENTITY FULL;
INSERT INTO unique_only VALUES (1, 2);

CREATE TABLE words (
  id serial PRIMARY KEY, w varchar(20), bytes text COLLATE "C", swedish text COLLATE "sv_SE",
  icu text COLLATE "de-x-icu", turkish text COLLATE "tr-x-icu", alike text COLLATE loose);
CREATE INDEX ON words (w);
INSERT INTO words (w) VALUES
  ('a'), ('A'), ('b'), ('B'), ('ä'), ('Ä'), ('z'), (' z'), ('a b'), ('ab'), ('a-b'), ('_x'), ('10'), ('9'),
  (''), ('Straße'), ('STRASSE'), ('İi'), ('ıI'), ('ΟΔΟΣ'), ('я'), ('😀'), ('ｚ'), ('ǅ'), (NULL);
INSERT INTO words (w)
SELECT string_agg(substr('aAbBäÄ -_1ßéEzя', 1 + floor(random() * 15)::int, 1), '')
FROM generate_series(1, 2000) n GROUP BY n % 500 EXCEPT SELECT w FROM words;
UPDATE words SET bytes = w, swedish = w, icu = w, turkish = w, alike = w;

CREATE TABLE derived (a int, twice int NOT NULL GENERATED ALWAYS AS (a * 2) STORED, id int PRIMARY KEY, b int);
CREATE INDEX ON derived (b, twice);
INSERT INTO derived (a, id, b) VALUES (1, 2, 3), (4, 5, 6);

CREATE SCHEMA a;
CREATE SCHEMA "B b";
CREATE SCHEMA reader;
CREATE TABLE t (id int PRIMARY KEY, v text);
CREATE TABLE a.t (LIKE t INCLUDING ALL);
CREATE TABLE "B b".t (LIKE t INCLUDING ALL);
CREATE TABLE reader.t (LIKE t INCLUDING ALL);
CREATE TABLE "a.t" (LIKE t INCLUDING ALL);
INSERT INTO t VALUES (1, 'Public');
INSERT INTO a.t VALUES (1, 'A');
INSERT INTO "B b".t VALUES (1, 'B');
INSERT INTO reader.t VALUES (1, 'Reader');
INSERT INTO "a.t" VALUES (1, 'Dotted');

CREATE TABLE notes (id int PRIMARY KEY, tenant int, author text, hidden bool);
CREATE TABLE members (tenant int PRIMARY KEY, name text);
INSERT INTO notes VALUES (1, 1, 'reader', false), (2, 1, 'app', true), (3, 2, 'app', false), (4, 3, 'other', false);
INSERT INTO members VALUES (2, 'other');
ALTER TABLE notes ENABLE ROW LEVEL SECURITY;

CREATE VIEW glad AS SELECT id, m, c AS padded, k, r FROM kinds WHERE m >= 'ok' AND c <> 'zz';
CREATE VIEW counted (word, n) AS
  SELECT w.w, count(k.id) FROM words w LEFT JOIN kinds k ON k.id = w.id JOIN t ON t.id = 1
  WHERE w.w IN ('a', 'B', 'z') OR w.w LIKE 'St%' GROUP BY w.w;
CREATE VIEW owned_notes AS SELECT id FROM notes;
CREATE VIEW own_notes WITH (security_invoker) AS SELECT id FROM notes;
CREATE MATERIALIZED VIEW frozen AS SELECT * FROM t;

CREATE TABLE large (id int PRIMARY KEY, w text UNIQUE);
INSERT INTO large SELECT n, 'W' || n FROM generate_series(60000, 1, -1) n;
CREATE INDEX ON large (lower(w));
CREATE INDEX ON large (length(w));
ANALYZE large;

CREATE TABLE accounts (id serial PRIMARY KEY, team int DEFAULT 1, email varchar(300), doc jsonb)
  WITH (autovacuum_enabled = off);
INSERT INTO accounts (email, doc) VALUES
  ('Ann@X.org', '{"clé": 7}'), ('ann@x.org', '{"clé": "7", "other": 7}'), ('Straße', '{"clé": null}'),
  ('STRASSE', '{"clé": "a\"b"}'), ('İz', '{"clé": {"a": 1}}'), ('Иван', '[7]'), (U&'\212A', '7'),
  ('a%b', '{"nick": "Bo"}'), (NULL, NULL), (repeat('L', 200) || 'a', '{}'), (repeat('L', 200) || 'B', '{}');
CREATE INDEX ON accounts (lower(email));
CREATE INDEX ON accounts (team, upper(email));
CREATE INDEX ON accounts ((doc ->> 'clé'));
CREATE INDEX ON accounts (lower(doc ->> 'nick'));

CREATE TABLE codes (code text PRIMARY KEY, n int);
INSERT INTO codes VALUES ('a', 1), ('A', 2), ('b', 3);
CREATE INDEX ON codes (lower(code));

CREATE TABLE twins (a int, b text);
ALTER TABLE twins REPLICA IDENTITY FULL;
CREATE INDEX ON twins (a);
INSERT INTO twins VALUES (1, 'x'), (1, 'x'), (2, NULL), (NULL, NULL);
