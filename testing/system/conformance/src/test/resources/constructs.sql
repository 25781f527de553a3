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
