
CREATE TABLE wide AS
SELECT kinds.*, j, jb, i, ip, net, bits, p, h, ci, o, nm, pad, span, moods, tags, codes, nums,
  w, bytes, swedish, icu, alike, w::text AS plain, id::int2 AS small, id * 3000000000 AS big,
  id % 2 = 0 AS even, at::timestamp AS stamp, md5(id::text)::uuid AS u, ARRAY[id, 2] AS ids,
  ARRAY[w]::varchar[] AS ws, ARRAY[swedish] AS swedes, ARRAY[c] AS cs, ARRAY[r] AS rs
FROM kinds JOIN carried USING (id)
  JOIN (SELECT row_number() OVER (ORDER BY id) AS id, w, bytes, swedish, icu, alike
    FROM words WHERE id IN (1, 4, 5, 7, 11)) words USING (id);
ALTER TABLE wide ADD PRIMARY KEY (id);
CREATE INDEX ON wide (w);
CREATE INDEX ON wide (c);
CREATE INDEX ON wide (m);
CREATE INDEX ON wide (r);
