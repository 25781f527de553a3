CREATE TABLE IF NOT EXISTS inns (
  id integer PRIMARY KEY,
  name text NOT NULL,
  free_rooms integer NOT NULL CHECK (free_rooms >= 0)
);

CREATE TABLE IF NOT EXISTS stays (
  visitor uuid,
  id uuid,
  inn_id integer NOT NULL,
  guest varchar(80) NOT NULL,
  booked_at timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (visitor, id)
);

-- A form that is sent twice books once, even if the visitor's cookie was lost between the two.
CREATE UNIQUE INDEX IF NOT EXISTS stays_id ON stays (id);

INSERT INTO inns VALUES
  (1, 'The Old Mill, Ghent', 4),
  (2, 'Harbour Lights, Bergen', 3),
  (3, 'Cedar House, Nara', 1)
ON CONFLICT DO NOTHING;
