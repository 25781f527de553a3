-- One statement a line, on the referee's tables. Each gives what PostgreSQL gives.
-- Set operations and VALUES
select a from t union select a from u order by 1
select a from t union all select b from u order by a desc limit 4
select a from t intersect select a from u order by a
select a from t except select b from u order by 1
select s from t intersect all select s from t where id > 1 order by 1
select s from t except all select 'ab' order by 1
select 1 union select 2 intersect select 3 order by 1
select 1 union select 2 except select 1 union all select 2 order by 1
select null union select 1 order by 1
select '7' union select id from t order by 1
select null union select null union select 1
select distinct null union select 1
select 1 union select 2.5 union select 1.0::float8 order by 1
select a, s from t union select a from u
select s from t union select a from u
(select id from t order by id desc limit 2) union all (select id from u order by id limit 1) order by 1
((select id from t) union (select id from u)) order by id offset 1
(select id from t order by id) limit 2
select * from ((select id from t) except (select id from u)) x where id > 2
select id from t where id in (select a from u union select b from u) order by id
select id from t where id in ((select a from u) union (select 4)) order by id
select id from t where exists (select 1 from u where u.id = t.id union all select 1 from u where u.b = t.id) order by id
select count(*) from (select id, 1 / a from t union all select id, b from u) x
select s::varchar(3) from t union select s::varchar(3) from t order by 1
values (1, 'a'), (2.5, null) order by 1 desc
select * from (values (1, 'x'), (3, 'y')) v (id, label) join t using (id) order by id
select id from t where a in (values (1), (2)) order by id
select (select max(x) from (values (t.id), (t.a)) v (x)) from t order by id
values (1), (2, 3)
insert into e select id, a from t union select id + 10, a from u order by 1
insert into e (values (1, default), (2, '3'))
-- WITH
with x as (select * from t where a > 0) select id, s from x order by id
with x (p, q) as (select id, a from t), y as (select p + q as r from x) select * from y, x where r = p + 2 order by 1, 2
with t as (select id + 1 as id from t) select * from t order by id
with x as materialized (select a, count(*) n from u group by a) select l.a, r.n from x l join x r on l.a = r.a order by 1
with x as not materialized (select 1 as v) select (with x as (select v + 1 as v from x) select v from x), v from x
with unused as (select nothing from t) select 1
with x as (select 1), x as (select 2) select 3
with x (p, q) as (select 1) select * from x
select id, (with x as (select t.a as v) select (select v + 1 from x)) from t order by id
with x as (select id from t) select id from x union select id from u order by id
with recursive n (i) as (select 1 union all select i + 1 from n where i < 5) select sum(i) from n
with recursive n (i) as (select 1 union all select i + 1 from n) select i from n limit 3
with recursive up as (select id, a from t where id = 4 union select t.id, t.a from t join up on t.id = up.a) select * from up order by id
with recursive n (i) as (values (0) union select (i + 1) % 3 from n) select * from n order by i
with recursive plain as (select 1 as v) select * from plain
insert into e with x as (select id, a from u) select * from x
delete from t where id in (with x as (select id from u) select id from x)
-- Joins
select t.id, x.b from t, lateral (select b from u where u.a = t.a) x order by 1
select t.id, x.* from t left join lateral (select id, b from u where u.id >= t.id order by id limit 1) x on true order by 1
select t.id, x.n from t cross join lateral (select count(*) n from u where u.a < t.id) x order by 1
select t.id, g from t, generate_series(1, a) g order by 1, 2
select (select count(*) from u, generate_series(1, a)) from t where id = 1
select * from unnest(array['p', null, 'q']) with ordinality x (v, n) order by n
select id, v from t left join unnest(array[id, a]) v on v > 1 order by 1, 2
select * from t right join u using (id) order by id
select * from t join u on t.id = u.id right outer join t v on v.a = u.a order by v.id
select t.id, u.id, v.s from t left join (u join t v on v.id = u.b) on u.id = t.id order by 1
select t.id, count(v.id) from t left join (u left join t v on v.id = u.b) on u.a <= t.a group by t.id order by 1
select * from t join (u join t v using (id)) using (id) order by id
select t.id, x.n from t left join (select a, count(*) n from u group by a) x on x.a = t.a where t.id = 1
select * from (select * from t order by id limit 2) x where id > 1
select * from (select t.id, u.b from t left join u using (id)) x where b is null order by id
select * from t, (select t.id) x
-- Aggregates and DISTINCT ON
select count(*) filter (where a > 0), sum(id) filter (where s = 'ab'), max(s) filter (where false) from t
select s, array_agg(id order by id desc), string_agg(s, '-' order by id) from t group by s order by s
select array_agg(a order by a nulls first), array_agg(distinct s), string_agg(distinct s, ',' order by s desc) from t
select array_agg(id order by id) filter (where a is not null), string_agg(s, null order by id), array_agg(id) filter (where false) from t
select bool_and(a > 0), bool_or(a > 1), every(id > 0) from t
select count(*) filter (where count(*) > 1) from t
select distinct on (s) s, id from t order by s, id desc
select distinct on (a > 0) id from t order by a > 0, id limit 2
select distinct on (1) s from t
select distinct on (id) * from t order by id desc
select distinct on (s) id from t order by id
select * from (select distinct on (s) s, id from t order by s, id) x where id > 1 order by id
select id, array(select b from u where u.id >= t.id order by b) from t order by id
-- Windows
select id, row_number() over (order by a desc, id), rank() over (order by s), dense_rank() over (order by s) from t order by id
select id, count(*) over (), sum(a) over (partition by s), sum(id) over (order by s) from t order by id
select id, lag(a) over w, lead(s, 2, 'none') over w, ntile(3) over w from t window w as (order by id) order by id
select id, first_value(a) over w, last_value(a) over w, nth_value(id, 2) over w from t window w as (partition by s order by id) order by id
select id, avg(a) over (order by id rows between 1 preceding and 1 following), min(id) over (order by id rows 2 preceding) from t order by id
select id, sum(id) over (w rows between current row and unbounded following), count(*) over (w rows between 2 following and 3 following) from t window w as (order by id) order by id
select id, percent_rank() over (order by s), cume_dist() over (order by s), array_agg(id) filter (where a > 0) over (order by id) from t order by id
select s, sum(a), rank() over (order by sum(a) desc), sum(count(*)) over () from t group by s order by s
select * from (select id, s, row_number() over (partition by s order by id desc) n from t) x where n = 1 and s = 'ab'
select * from (select id, count(*) over () n from t) x where id = 2
select distinct s, count(*) over (partition by s) from t order by count(*) over (partition by s), s
select id, count(*) over () from t order by id limit 2
select id from t where row_number() over () = 1
select s, sum(a) over () from t group by s
select sum(a) over (order by id rows between current row and 1 preceding) from t
select sum(a) over (order by id rows -1 preceding) from t
-- Rows
select id, (id, a) in ((1, 2), (3, 4), (4, 0)), (id, a) not in ((2, 0)) from t order by id
select id, (id, a) in (select id, a from u), (a, id) not in (select a, b from u) from t order by id
select id from t where row(id, a) > row(1, 5) order by id
select id from t where (id, a) in (select id from u)
-- Text and numbers
select substring(s from 2), substring(s from 0 for 2), substring(s for 1), substring('héllo', 2, 3), substr(s, -1, 3) from t order by id
select left(s, 1), left('héllo', -2), right('héllo', 2), right(s, -1), position('b' in s), strpos('héllo', 'l') from t order by id
select trim('  a '), trim(both 'xy' from 'xyaxy'), trim(leading from ' a '), trim(trailing 'b' from s), btrim(s, 'a'), ltrim(' a'), rtrim('a ') from t order by id
select lpad(s, 5, 'xy'), rpad(s, 1), lpad(id::text, 3, '0'), rpad(s, 4, ''), repeat(s, a), reverse(s), md5(s), ascii(s), octet_length('é') from t order by id
select replace(s, 'a', 'zz'), replace(s, '', 'z'), split_part('a,b,c', ',', id), split_part('a,b', ',', -1), starts_with(s, 'a') from t order by id
select concat(id, s, a > 0, null, 1.50), concat_ws('-', s, a, 'x'), concat_ws(null, 1), string_to_array(s, 'b'), string_to_array(s, null), string_to_array('', ',') from t order by id
select substring('abc', 1, -1)
select s ~~ 'a%', s !~~ 'a%', s ~~* 'b', s !~~* 'A_' from t order by id
select mod(id, 3), mod(7.5, 2), id & 6, id | 8::bigint, sign(a - 1), sign(-1.5), trunc(-2.75), trunc(2.759, 2), trunc(1234.5, -2), trunc(id), sqrt(id) from t order by id
-- Arrays
select (array[id, a])[2], (array[s])[0], cardinality(array[id, a]), array_length('{}'::int[], 1), array_upper(array[1, 2], 1), array_to_string(array[id, a], '+') from t order by id
select array[id] || a, a || array[id], array[id] || array[a], array[id] || '{7}', array_append(null::int[], id), array_cat(array[1], null), array_remove(array[id, a], null), array_position(array[2, null, 1], a) from t order by id
select array[1, 2, null] @> array[a], array[a] <@ '{1,2}', array[s] && array['ab', 'c'], array[id, a] = '{1,2}', array[a] < array[1, 0] from t order by id
select array[s], count(*) from t group by 1 order by 1
select id from t where id in (select unnest('{1,3}'::int[])) order by id
select generate_series(1, 3) as n
-- Dates, times and intervals
select interval '1 year 2 mons 3 days 04:05:06.5', interval '-1 day +2 hours', interval '1.5 days', interval '1.5 months', interval '2 weeks ago', interval '90' minute, interval '0'
select 'P1Y2M3DT4H5M6.5S'::interval, '1 days 0.000000 seconds'::interval, '-00:00:01.25'::interval, '100 hours'::interval, '1 mon -1 day'::interval, '12'::interval, interval '1d2h'
select interval '1 mon 1 day 1 hour' * 1.5, a * interval '1 day', interval '1 mon' / 7, - interval '1 day', interval '1 day' + '1 hour', interval '1 day' - interval '1 min' from t order by id
select interval '1 mon' = interval '30 days', interval '25 hours' > '1 day', max(id * interval '1 hour'), count(distinct a * interval '1 day') from t
select timestamp '2027-03-01 10:00' - timestamp '2027-01-31 12:30', timestamptz '2027-01-01' - date '2027-01-03', timestamp '2027-01-31' + (id || ' months')::interval, date '2027-01-31' - id * interval '1 day', timestamp '2027-01-01' + '1 day' from t order by id
select date_trunc(s, timestamp '2027-08-19 13:14:15.678901'), date_trunc(s, timestamptz '2027-11-07 06:30Z', 'America/New_York') from unnest(array['milliseconds', 'second', 'minute', 'hour', 'day', 'week', 'month', 'quarter', 'YEAR']) s
select date_part(s, timestamp '2027-01-03 13:14:15.678901'), date_part(s, date '0044-03-15 BC') from unnest(array['microseconds', 'milliseconds', 'second', 'minute', 'hour', 'day', 'week', 'month', 'quarter', 'year', 'dow', 'isodow', 'doy', 'isoyear', 'epoch']) s
select extract(year from date '2027-01-03' + id), extract(epoch from date '2027-01-03'), extract(epoch from timestamptz '2027-01-03 01:02:03.5Z'), extract(second from timestamp '2027-01-03 01:02:03.5'), extract('dow' from timestamp '2027-01-03') from t order by id
select extract(epoch from interval '1 year 2 mons 3 days 4.5 secs'), extract(hour from interval '100 hours'), extract(day from interval '-3 days'), date_part('epoch', interval '1.5 days')
select timestamptz '2027-07-01 12:00Z' at time zone 'Europe/Paris', timestamp '2027-03-14 02:30' at time zone 'America/New_York', date '2027-01-01' at time zone 'UTC', timezone('Asia/Tokyo', timestamp '2027-01-01')
select date_trunc('month', date '2027-01-15' + 10 * id), count(*) from t group by date_trunc('month', date '2027-01-15' + 10 * id) order by 1
select extract(month from date '2027-01-15' + 10 * id), count(*) from t group by extract(month from date '2027-01-15' + 10 * id) order by 1
select to_char(timestamp '2027-01-03 13:04:05.678', 'YYYY-MM-DD"T"HH24:MI:SS.MS'), to_char(date '2027-09-03', 'FMDD Mon YY, Day FMMonth Dy Q IYYY-IW HH12 AM'), to_timestamp(1800000000.5), make_date(2027, id, 28), date(timestamp '2027-01-03 13:00') from t order by id
select * from generate_series(date '2027-01-30', date '2027-04-01', interval '1 month') d
-- JSON
select '{"b": 1.50, "aa": [1e2, "\u00e9\n", {}], "b": null, "c":true}'::jsonb, ' {"b": 1,  "b":2}'::json, '"x"'::json::jsonb::text
select '{"a": 1,}'::json
select j -> 'a', j ->> 'a', j -> 'b' -> 1, j -> 'b' ->> -1, j #> '{b,0}', j #>> array['b', '2', 'c'], j -> 'z', j ->> 'n', json_typeof(j -> 'b'), json_array_length(j -> 'b') from (select '{"a": "x\ty", "b": [1,  [ 2 ], {"c":true}], "n": null}'::json j) x
select j -> 'a', j ->> 'b', j -> 'a' -> 0, j -> 0, j #>> '{}', jsonb_extract_path_text(j, 'b', '1'), (j -> 'a')::int, (j ->> 'a')::numeric from (select '{"a": 2.5, "b": [1,  [ 2 ]]}'::jsonb j) x
select j @> '{"a": 1}', j @> '{"b": [[2]]}', j @> '{"b": 2}', j -> 'b' @> '"x"', '{"a": 1}' <@ j, j ? 'a', j -> 'b' ? 'x', j ?| array['z', 'a'], j ?& '{z,a}', j -> 'a' = '1', j <> '{}' from (select '{"a": 1.0, "b": ["x", [2, 3]]}'::jsonb j) x
select '{"a": 1}'::jsonb || '{"a": 2, "b": 3}', '[1]'::jsonb || '2', '{}'::jsonb || '[3]'::jsonb, count(distinct to_jsonb(s)), count(to_json(s)) from t
select json_build_object('id', id, 's', s, 1, a > 0, 'n', json_build_array(a, 1.50, array[id], null)), jsonb_build_object('long', s, 'b', id), json_build_array(), to_json(s), array_to_json(array[s]) from t order by id
select to_json(timestamptz '2027-01-03 01:02:03.5Z'), to_json(timestamp '2027-01-03'), to_jsonb(date '2027-01-03'), to_json('NaN'::float8), to_jsonb(1e30::float8), to_json(interval '1 day'), to_json('a"/\'::text)
select json_agg(s order by id), jsonb_agg(a order by id), json_agg(array[a] order by id), json_object_agg(id, s order by id), jsonb_object_agg(id, a), json_agg(distinct s), json_agg(t order by id) from t
select t.id, row_to_json(t), to_jsonb(u), row_to_json(x.*) from t left join u using (id) left join lateral (select null as n where t.a > 0) x on true order by 1
select coalesce(json_agg(x), '[]') as body, count(x) from (select id, s from t order by id desc) x
select t.id, coalesce(r.data, '[]'::json) from t left join lateral (select json_agg(json_build_array(y.id, y.b)) as data from (select * from u where u.id >= t.id order by u.id limit 2) y) r on true order by 1
select t.id, r.data from t left join lateral (select coalesce(jsonb_agg(d), '[]') as data from (select jsonb_build_object('b', x.b) as d from (select u.* from u where u.a = t.a) x) y) r on true order by 1
select e, e ->> 'a', value from jsonb_array_elements('[{"a": 1}, 2]') e
select * from json_each_text('{"a": "x", "b": [1], "c": null}'), jsonb_object_keys('{"k": 1}') k, json_array_elements_text('["p"]') with ordinality e order by key
select jsonb_array_length('{}')
select ((select array[id, a] from u order by id limit 1))[2], interval '-2147483648 days' - interval '-2147483648 days'
select generate_series(timestamp '2027-01-01', 'infinity', interval '1 month') limit 2
-- Patterns
select s ~ '^a[a-c]+$', s !~* 'b$', s operator(pg_catalog.~) '\w{2}', regexp_replace(s, 'b*', '-', 'g'), translate(s, 'ab', 'x') from t order by id
select s like any (array['a%', null]), s ilike all (array['a%', '_B']), s not like all ('{x,B}'), s not ilike any (array[s, 'b']), s like any ('{}') from t order by id
-- A function that gives rows, in a select list
select id, unnest(array[a, id, 7]) from t order by id desc limit 5
select distinct unnest(string_to_array(s, null)) as letter from t order by 1
select upper(unnest(array[s, 'z'])) || id from t order by id
select unnest(array[a, id]) as n, count(*), sum(id) from t group by 1 order by 1
select s, unnest(array_agg(id order by id)), count(*) over () from t group by s order by 1, 2
select id, jsonb_array_elements(jsonb_build_array(jsonb_build_object('k', s), a)) ->> 'k' from t order by id
select id, x from (select id, generate_series(1, a) as x from t) g where x > 1 or id = 4 order by 1
select count(*) from (select id, generate_series(1, a) as x from t) g
select id from t where exists (select generate_series(1, a)) order by id
-- As Hasura, PostgREST, Prisma and Django write
select id from t where exists (select from u where u.id = t.id) order by id
select coalesce(json_agg(r order by k), '[]') from (select row_to_json((select e from (select t.id, t.s as name) as e)) as r, id as k from t) x
select null::bigint, pg_catalog.count(x), json_strip_nulls(coalesce(json_agg(x), '[]'))::character varying from (select * from t order by id) x
select id, to_jsonb(a) > '1', to_jsonb(t) - 's', to_jsonb(t) - array['id', 'a'], jsonb_exists(to_jsonb(t), s) from t order by id
select (array[s, 'abc'])::varchar(2)[], array[a, 1.25]::numeric(3, 1)[], '{abc}'::varchar(1)[], array[s]::varchar(9)[] @> (array['ab'])::varchar(9)[] from t order by id
select s operator(pg_catalog.=) 'a' || 'b', a operator(pg_catalog.<) 1 + 1 is null, id operator(pg_catalog.=) any (array[1, 2]), s ~~* any (array['b']), s !~~ all (array['a%']) from t order by id
select id, a in (id, '1.0', 2.5), a not in (0, id, null) from t order by id
-- Subqueries whose tables are hashed once, after the first few rows
select g, (select count(*) from t join u on u.a = t.a and u.b <> g where t.a = g % 3), exists (select 1 from t left join u on u.b = t.a and u.a = g % 2 where t.id = g % 5 and u.id is null) from generate_series(1, 20) g order by g
select t.id, u.id from t left join u on u.a = t.a where exists (select 1 from t x where x.a > t.a - 1 and x.id > t.id) and u.b is distinct from 1 order by 1
select id, (select 1 in (t.a * 1.0, '1.5')) from t order by id
-- More on intervals
select make_interval(days => a, secs => 1.5), make_interval(1, 2), age(timestamp '2027-03-01', date '2027-01-31' - id), date_bin('7 hours', timestamp '2027-01-01' + id * interval '1 day', '2027-01-04'), power(a, 2), 2 ^ a from t order by id
select sum(id * interval '1 mon 1 sec'), avg(a * interval '1 mon 1 day'), avg(distinct a * interval '1 hour'), sum(a * interval '1 day') filter (where false) from t
select id, avg(id * interval '1 day') over (order by id rows 1 preceding) from t order by id
