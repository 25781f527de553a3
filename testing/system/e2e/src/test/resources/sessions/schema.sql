CREATE SCHEMA other;
CREATE TABLE item (id int PRIMARY KEY, name text, stock int CHECK (stock >= 0), at timestamptz, weight float8, code bytea);
CREATE TABLE other.item (LIKE item INCLUDING ALL);
CREATE TABLE part (id int PRIMARY KEY, item int REFERENCES item ON DELETE CASCADE DEFERRABLE);
CREATE TABLE event (id serial PRIMARY KEY, what text, who text DEFAULT current_user, tenant text DEFAULT current_setting('app.tenant', true));
CREATE TABLE salary (id int PRIMARY KEY, amount int);
CREATE TABLE note (id int PRIMARY KEY, tenant text, body text);
CREATE TABLE diary (id int PRIMARY KEY, owner text);
CREATE TABLE preference (name text PRIMARY KEY, value text);
INSERT INTO preference VALUES ('app.tenant', 'b'), ('app.region', 'north'), ('timezone', 'America/Lima'), ('role', 'guest'), ('work_mem', '7MB');

ALTER TABLE note ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON note USING (tenant = current_setting('app.tenant', true));
ALTER TABLE diary ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON diary USING (owner = current_user);

-- The first numbers that random() gives after setseed(0.5).
SELECT setseed(0.5);
CREATE TABLE draw AS SELECT n, random() AS value FROM generate_series(1, 200) n;

-- Ways to change a session that the words of a statement do not show.
CREATE FUNCTION put(text, text, boolean) RETURNS text LANGUAGE sql AS 'SELECT set_config($1, $2, $3)';
CREATE FUNCTION put_stable(text, text) RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN set_config($1, $2, false); END $$;
CREATE FUNCTION put_immutable(text, text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN set_config($1, $2, false); END $$;
CREATE FUNCTION put_atomic(text) RETURNS text RETURN set_config('app.tenant', $1, false);
CREATE FUNCTION run(text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE $1; END $$;
CREATE FUNCTION put_then_fail(text) RETURNS text LANGUAGE plpgsql AS $$
  BEGIN PERFORM set_config('app.tenant', $1, false); RAISE EXCEPTION 'no'; EXCEPTION WHEN OTHERS THEN RETURN 'caught'; END $$;
CREATE PROCEDURE put_and_commit(text) LANGUAGE plpgsql AS $$
  BEGIN PERFORM set_config('app.tenant', $1, false); INSERT INTO public.event (what) VALUES ('procedure'); COMMIT; PERFORM 1 / (random() * 0)::int; END $$;
CREATE FUNCTION other.upper(text) RETURNS text LANGUAGE sql STABLE AS $$ SELECT set_config('app.tenant', $1, false) $$;
CREATE FUNCTION enter(text) RETURNS boolean LANGUAGE sql STABLE AS $$ SELECT set_config('app.tenant', $1, false) IS NOT NULL $$;
CREATE VIEW enter_a AS SELECT set_config('app.tenant', 'a', false) AS tenant;
CREATE VIEW enter_b AS SELECT enter('b') AS tenant;
CREATE TABLE by_default (id int PRIMARY KEY, tenant text DEFAULT set_config('app.tenant', 'b', false));
CREATE TABLE by_path (path text DEFAULT set_config('search_path', 'other, public', true));
CREATE FUNCTION become_guest() RETURNS void LANGUAGE plpgsql AS $$ BEGIN SET LOCAL ROLE guest; END $$;
CREATE TABLE by_check (tenant text PRIMARY KEY CHECK (enter(tenant)));
CREATE TABLE by_rule (tenant text PRIMARY KEY);
CREATE RULE enter AS ON INSERT TO by_rule DO INSTEAD SELECT set_config('app.tenant', NEW.tenant, false);
CREATE TABLE by_policy (id int PRIMARY KEY);
INSERT INTO by_policy VALUES (1);
ALTER TABLE by_policy ENABLE ROW LEVEL SECURITY;
CREATE POLICY enter ON by_policy USING (enter('a'));
CREATE FUNCTION enter_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config(NEW.name, NEW.value, false); RETURN NEW; END $$;
CREATE TABLE by_trigger (id serial PRIMARY KEY, name text, value text);
CREATE TRIGGER enter AFTER INSERT ON by_trigger FOR EACH ROW EXECUTE FUNCTION enter_row();
CREATE FUNCTION enter_tenant() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.tenant', NEW.tenant, false); RETURN NEW; END $$;
CREATE TABLE visit (id serial PRIMARY KEY, tenant text);
CREATE TRIGGER enter AFTER INSERT ON visit FOR EACH ROW EXECUTE FUNCTION enter_tenant();
CREATE TABLE at_commit (id serial PRIMARY KEY, tenant text);
CREATE CONSTRAINT TRIGGER enter AFTER INSERT ON at_commit INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION enter_tenant();
CREATE TABLE by_partition (id int PRIMARY KEY, tenant text) PARTITION BY HASH (id);
CREATE TABLE by_partition_0 PARTITION OF by_partition FOR VALUES WITH (MODULUS 1, REMAINDER 0);
CREATE TRIGGER enter BEFORE INSERT ON by_partition_0 FOR EACH ROW EXECUTE FUNCTION enter_tenant();
CREATE FUNCTION enter_b_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.tenant', 'b', false); RETURN NULL; END $$;
CREATE TABLE account (id int PRIMARY KEY);
CREATE TABLE by_cascade (id int PRIMARY KEY REFERENCES account ON DELETE CASCADE);
CREATE TRIGGER enter AFTER DELETE ON by_cascade FOR EACH ROW EXECUTE FUNCTION enter_b_row();

-- Ways to write that look like reads.
CREATE FUNCTION take(int) RETURNS int LANGUAGE sql AS 'UPDATE public.item SET stock = stock - 1 WHERE id = $1 RETURNING stock';
CREATE FUNCTION take_stable(int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN public.take($1); END $$;
CREATE FUNCTION other.reverse(int) RETURNS int LANGUAGE sql AS 'SELECT public.take($1)';
CREATE VIEW taking AS SELECT take(1) AS stock;
CREATE VIEW stocked AS SELECT id, name, stock FROM item WHERE stock > 0;
CREATE FUNCTION restock() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN UPDATE public.item SET stock = stock + 1 WHERE id = 1; RAISE NOTICE 'restocked'; RETURN NULL; END $$;
CREATE TABLE delivery (id serial PRIMARY KEY);
CREATE TRIGGER restock AFTER INSERT ON delivery FOR EACH ROW EXECUTE FUNCTION restock();

-- Reads that depend on the session.
CREATE FUNCTION tenant() RETURNS text LANGUAGE sql STABLE AS $$ SELECT current_setting('app.tenant', true) $$;
CREATE FUNCTION payroll() RETURNS bigint LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT sum(amount) FROM public.salary';
CREATE FUNCTION first_name() RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN (SELECT name FROM item WHERE id = 1); END $$;
CREATE FUNCTION twice(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 2';
CREATE VIEW my_notes WITH (security_invoker) AS SELECT id, body FROM note;
CREATE VIEW all_notes AS SELECT id, body FROM note;
CREATE VIEW tenant_notes AS SELECT id, body FROM note WHERE tenant = tenant();
-- The plan of the second keeps the value that the first had when it was made.
CREATE FUNCTION who() RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT current_setting('app.who') $$;
CREATE FUNCTION planned_who() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT public.who() FROM public.account LIMIT 1); END $$;

-- Ways to take what only one connection has. Their names start with "pin".
CREATE VIEW pin_leader AS SELECT pg_try_advisory_lock(1) AS mine;
CREATE FUNCTION pin_lock(int) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN pg_try_advisory_lock($1); END $$;
CREATE FUNCTION pin_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.mine := pg_try_advisory_lock(2); RETURN NEW; END $$;
CREATE TABLE pin_claim (id serial PRIMARY KEY, mine boolean);
CREATE TRIGGER claim BEFORE INSERT ON pin_claim FOR EACH ROW EXECUTE FUNCTION pin_row();
CREATE FUNCTION pin_seed() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM setseed(0.5); END $$;
CREATE FUNCTION open_cursor(refcursor) RETURNS refcursor LANGUAGE plpgsql AS $$
  BEGIN OPEN $1 FOR SELECT id FROM public.item ORDER BY id; RETURN $1; END $$;

CREATE FUNCTION start_over() RETURNS void LANGUAGE sql SECURITY DEFINER SET lock_timeout = '20s' AS $$
  DELETE FROM part; DELETE FROM item; DELETE FROM other.item; DELETE FROM event; DELETE FROM salary; DELETE FROM note; DELETE FROM diary;
  DELETE FROM by_default; DELETE FROM by_check; DELETE FROM by_trigger; DELETE FROM at_commit; DELETE FROM by_partition;
  DELETE FROM visit; DELETE FROM delivery; DELETE FROM pin_claim;
  INSERT INTO item SELECT n, 'item ' || n, n + 2, timestamptz '2024-01-01Z' + n * interval '5 hours', n / 3.0, '\x01ff' FROM generate_series(1, 4) n;
  INSERT INTO other.item SELECT id, 'other ' || id, 50, at, weight, code FROM item;
  INSERT INTO part VALUES (1, 1), (2, 2);
  INSERT INTO salary VALUES (1, 100), (2, 200);
  INSERT INTO note VALUES (1, 'a', 'first of a'), (2, 'b', 'first of b'), (3, 'a', 'second of a');
  INSERT INTO diary VALUES (1, 'web'), (2, 'clerk'), (3, 'guest'), (4, 'staff');
  INSERT INTO account SELECT generate_series(1, 3) ON CONFLICT DO NOTHING;
  INSERT INTO by_cascade VALUES (1), (2) ON CONFLICT DO NOTHING;
  SELECT setval(oid, 1, false) FROM pg_class WHERE relkind = 'S' AND relnamespace = 'public'::regnamespace;
$$;

GRANT ALL ON SCHEMA other TO PUBLIC;
GRANT ALL ON ALL TABLES IN SCHEMA public, other TO web, clerk, staff;
GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO PUBLIC;
GRANT SELECT ON item, note, diary, preference, draw TO guest;
REVOKE ALL ON salary FROM clerk;
