-- Undoes whatever the topic "schema" can do.
ALTER POLICY own ON note USING (tenant = current_setting('app.tenant', true));
ALTER TABLE note ENABLE ROW LEVEL SECURITY;
GRANT SELECT ON salary TO web, staff;
REVOKE SELECT ON salary FROM guest;
DROP TRIGGER IF EXISTS added ON salary;
DROP VIEW IF EXISTS other.salary, other.stocked;
CREATE OR REPLACE FUNCTION twice(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 2';
CREATE OR REPLACE VIEW stocked AS SELECT id, name, stock FROM item WHERE stock > 0;
ALTER TABLE event ALTER what DROP DEFAULT;
