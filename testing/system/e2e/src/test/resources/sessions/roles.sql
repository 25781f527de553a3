CREATE EXTENSION dblink;
CREATE ROLE guest;
CREATE ROLE staff;
CREATE ROLE web LOGIN NOINHERIT IN ROLE guest, staff, app;
CREATE ROLE clerk LOGIN NOINHERIT IN ROLE guest, staff, app;
ALTER ROLE clerk SET timezone = 'Asia/Tokyo';
ALTER ROLE clerk SET app.tenant = 'b';
-- Sessions take turns, so a statement that has to wait for a lock would wait for ever.
ALTER ROLE web SET lock_timeout = '150ms';
ALTER ROLE clerk SET lock_timeout = '150ms';
CREATE FUNCTION link_open() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$
  SELECT public.dblink_connect('host=127.0.0.1 dbname=postgres user=tidemark port=' || current_setting('port')) $$;
CREATE FUNCTION as_tenant_b() RETURNS bigint LANGUAGE plpgsql STABLE SET app.tenant = 'b' AS $$ BEGIN RETURN (SELECT sum(id) FROM public.note); END $$;
