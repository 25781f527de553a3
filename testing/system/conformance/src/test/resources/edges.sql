-- Statements at the edges of the subset, one a line. Both databases must give the same outcome.
set time zone 'Europe/Berlin'
-- Literals, names and precedence
select 1, 2147483648, 9223372036854775808, 1.0, 1e3, .5, 'a', null, true
select -2147483648, -9223372036854775808, - -1, -2147483648 - 1::bigint
select -2147483648 - 1
select -32768::smallint
select (-32768)::smallint, 1 - -1, 2 + 3 * 4 % 5, 7 / 2, -7 / 2, -7 % 2, 7.0 / 2
select 1 as "A b", 2 b, 3 as select, 'x'::text, 1::int8, date '2027-01-05', cast(1 as numeric(3,1))
select case when true then 1 end, coalesce(null, 2), lower('É A'), upper('é a'), 1 = 1
select 'it''s', e'a\nb\\\'', $$a'b$$, e'\u00e9\x41\101', 'a' || 1 + 2, 1 || 'a', true || 'a'
select not null, null and false, null or true, null = null, null is null, not 1 = 2
select 1 in (1, null), 2 in (1, null), 2 not in (1, null), 1 = any('{}'), null = any('{}')
select 1 between 0 and 2 and true, 3 not between 1 and null, 'b' between 'a' and 'c'
select 'a' = 'a ', 'a' < 'B', 'é' > 'z', 'a_' like 'a\_', '' like '%', 'a' like 'A'
select '1' + 1, '1.5' + 1.0, '2027-01-05' < date '2027-01-06', date '2027-01-05' - '2027-01-01'
select '1.5' + 1
select '1' + '1'
select 1 + true
select 1 = 'a'::text
select 1 < 2 < 3
select lower(1)
select coalesce(1, 'a')
select coalesce(1, true)
select case when 1 then 2 end
select case when true then 1 else 'a'::text end
select 1::uuid
select 1::bigint::boolean
select 1.5::float8 % 2
select date '2027-01-05' + 1.5
select date '2027-01-05' + date '2027-01-05'
select 3 + date '2027-01-05', 0.1::float8 + 0.2, 2.5::int, 2.5::float8::int, 1 / 3.0
select 'abc'::varchar(2), 1.005::numeric(5,2), '2027-01-05 10:00:00.5'::timestamp(0)
select 1::varchar(0)
select 1::numeric(0)
select 1::int(3)
select current_date = now()::date, now() = now(), current_timestamp > '2020-01-01'
select 1 where false
select count(*), sum(1), avg(1), min('a'), max(1.5)
select 1 limit -1
select 1 offset -1
select 1 limit null offset null
select 1 limit 0.6
select 1 limit 'x'
select 1 order by 2
select nosuch
select *
select 1 +
select 'unterminated
selec 1
-- Definitions
create table e (id int primary key, a int, b text not null default 'x', c numeric(5,2) check (c > 0), unique (a, b))
create table e (id int primary key)
create table if not exists e (other int primary key)
create table f (a int primary key, a int)
create table f (a int primary key, b int primary key)
create table f (a int, primary key (nosuch))
create table f (a int, primary key (a, a))
create table f (a int primary key default 'x')
create table f (a int primary key default true)
create table f (a int primary key, check (a))
create table f (a int primary key, check (nosuch > 0))
create table f (a int primary key, check (count(*) > 0))
create table f (a int primary key, b int null not null)
create table f (a text generated always as identity primary key)
create table e_pkey (a int primary key)
create index on e (nosuch)
create index on nosuch (a)
create index e_by_c on e (c)
create index e_by_c on e (a)
create index if not exists e_by_c on e (a)
create index e on e (a)
create index on e (b, a)
drop index e_b_a_idx
drop index e_pkey
drop index nosuch
drop index if exists nosuch
drop index e
drop table e_by_c
drop table nosuch
drop table if exists nosuch
truncate nosuch
alter table nosuch add x int
alter table e add a int
alter table e add column if not exists a int
-- Inserts
insert into e values (1, 1, 'a', 1.005), (2, null, 'a', null), (3, null, 'a', 2) returning *
insert into e (id) values (4) returning e.*, id + 1 as next
insert into e default values
insert into e values (1)
insert into e values (5, 1, 'a')
insert into e values (5, 5, null)
insert into e values (5, 5, 'a', 0.004)
insert into e values (5, 5, 'a', 1000)
insert into e values (5, 5, 'a', 1, 1)
insert into e (id, a) values (5)
insert into e values (5), (6, 6)
insert into e (id, id) values (5, 5)
insert into e (nosuch) values (5)
insert into e values ('x')
insert into e values (true)
insert into e values ('5'::text)
insert into e values (id)
insert into e values (count(*))
insert into e values (5.5, 2.5::float8, 7, '3') returning *
insert into e values (7), (7)
insert into e values (7), (7) on conflict do nothing returning id
insert into e values (8), (8) on conflict (id) do update set a = 8
insert into e values (1) on conflict (a) do nothing
insert into e values (1) on conflict do update set a = 1
insert into e values (1, 9) on conflict (id) do update set a = a
insert into e values (1, 9) on conflict (id) do update set a = e.a + excluded.a returning *
insert into e as old values (1, 9) on conflict (id) do update set a = 0 where old.a < 0 returning *
insert into e values (9, 10, 'a') on conflict (b, a) do update set c = 9 returning *
insert into e values (9, 10, 'a') on conflict (id) do nothing
insert into e values (1) on conflict on constraint e_pkey do nothing
insert into e values (1, 1, null) on conflict do nothing
-- Queries
select * from e order by id
select id as a, a as id from e order by a desc
select a + 1 as n from e order by n nulls first, id
select id from e order by -id limit 2 offset 1
select id as x, a as x from e order by x
select id from e order by 'a'
select id from e order by id fetch first row only
select id from e where id = 1.0 or id = 2.5 or id = 3::float8 order by 1
select id from e where id > 1.5 and id < 99999999999 and id <> 3 order by 1
select id from e where id = 99999999999
select id from e where id in (3, 1, 3, null) order by id desc
select id from e where id = 'x'
select id from e where c = 1.005
select id from e where a <> 10 and 10 / (a - 10) < 0
select id from e where id
select id from e where count(*) > 0
select e.id from e x
select x.nosuch from e x
select id from e, e
select id from e x join e y on x.id = y.a
select x.id, y.id from e x, e y where x.id = y.id + 1 order by 1
select x.id, y.id from e x left join e y on y.id = x.a where y.id is null order by 1
select x.id, y.id from e x left join e y on x.id = 1 and y.id = 2 order by 1
select x.id from e x join e y on z.id = x.id join e z on true
select * from e x join e y using (id) order by id
select count(*) from e x cross join e y
select a, count(*) from e
select b, id from e group by b
select id, b, c from e group by id order by id
select a % 2 as odd, count(*) from e group by odd order by odd
select a % 2 + 1 from e group by a % 2 order by 1
select b from e group by b order by count(*) desc, b
select count(*) from e group by 1
select sum(count(*)) from e
select sum(b) from e
select count(*), count(a), sum(a), avg(a), min(b), sum(c), avg(c) from e where false
select count(*), count(a), sum(a), avg(a), sum(id::bigint), sum(c), avg(c), sum(distinct id % 2) from e
select count(*) from e where false group by a
select 1 from e having count(*) > 0
select distinct b from e order by id
select distinct b, a is null from e order by 1, 2
select id from e where id = 1 for update
select count(*) from e for update
select public.e.id from public.e order by 1 limit 1
-- Updates and deletes
update e set a = id, id = a where id = 1 returning *
update e set id = id + 100 where id < 4 returning id
update e set id = 4 where id = 7
update e set a = 1, a = 2
update e set nosuch = 1
update e set b = null
update e set b = default, c = c * 2 where c is not null returning *
update e set c = -c
update e set a = sum(a)
update e x set a = x.a where x.id = 4
delete from e where id = 4 returning id, count(*)
delete from e x where x.id = 4 returning x.id
delete from e where null
alter table e add d int not null
alter table e add d int default 0 check (d > 0)
alter table e add d int default 1 unique
alter table e add d date not null default '2027-01-05'
select * from e order by id
create unique index on e (b)
truncate e
select count(*) from e
drop table e
select * from e
-- Generated values
create table g (id int generated always as identity primary key, n serial, m bigint generated by default as identity, v varchar(3))
insert into g (v) values ('a'), ('b     ') returning *
insert into g (id) values (5)
insert into g (id, m) values (default, 7) returning *
update g set id = 9
insert into g (v) values ('abcd')
create table "Mixed Case" ("Id" int primary key, "select" text, key int, value int)
insert into "Mixed Case" values (1, 'a', 2, 3)
select "Id", "select", KEY, Value from "Mixed Case"
select Id from "Mixed Case"
drop table g, "Mixed Case"
-- A literal in a definition is read once, in the time zone of that statement.
create table z (id int primary key, at timestamptz default '2027-03-29 02:30' check (at >= '2027-03-29 02:30'))
set time zone 'Asia/Kolkata'
insert into z values (1) returning at
insert into z values (2, '2027-03-29 02:30')
select id from z x for no key update of x
alter table z drop constraint if exists nosuch
alter table z drop constraint z_at_check
insert into z values (2, '2027-03-29 02:30')
drop table z
-- A cached answer must not outlive a change of spelling or of time zone. On a cluster, reads take
-- turns between two nodes, so each is asked twice.
create table k (id int primary key, price numeric, ratio float8, at timestamptz)
insert into k values (1, 7.1, 0, '2027-01-05 23:30+00')
select price, ratio from k order by id
select price, ratio from k order by id
update k set price = 7.10
select price, ratio from k order by id
select price, ratio from k order by id
update k set ratio = '-0'
select price, ratio from k order by id
select price, ratio from k order by id
select at, at::date from k order by id
select at, at::date from k order by id
select at from k order by id
select at from k order by id
set time zone 'America/New_York'
select at, at::date from k order by id
select at, at::date from k order by id
select at from k order by id
select at from k order by id
drop table k
-- Parameters of the kinds of text that no column has
create table padded (id int primary key, t text, v varchar(9), d float8)
insert into padded values (1, 'a', 'a', '-0'), (2, 'a ', 'a ', 1e200), (3, 'b', 'b', 'infinity')
create index on padded (v)
select «BPCHAR:a  », «BPCHAR:a  » || '.', length(«BPCHAR:a  »), «BPCHAR:a  » = 'a ', «BPCHAR:a » like 'a'
select id from padded where t = «BPCHAR:a  » order by id
select id from padded where v = «BPCHAR:a  » order by id
select id from padded where v in («BPCHAR:a  », 'b') order by id
select id from padded where t like «BPCHAR:a  » order by id
select id from padded join (select «BPCHAR:a  » as x) s on x = v order by id
update padded set t = «BPCHAR:c  », v = «BPCHAR:c  » where id = 3 returning t || '.', v || '.'
select «NAME:éééééééééééééééééééééééééééééééééééééééé», «NAME:a » = 'a', «NAME:a» in ('a', 'b')
select coalesce(v, «NAME:x»), coalesce(t, «NAME:x») from padded order by id
-- The mean of doubles starts from +0, and fails where their variance would
select avg(d), sum(d) from padded where id = 1
select avg(d) from padded where id < 3
select avg(d) from padded where id <> 2
select count() from padded
select 'a' like 'a\', 'b' like 'a\'
select 'ab' like 'a\'
drop table padded
-- A time is compared even where it would not fit the other side's type
select timestamp '4714-11-24 BC' < timestamptz '2027-01-05', timestamp '4714-11-24 BC' > timestamptz '-infinity'
create table distant (d date primary key)
insert into distant values ('2027-01-05'), ('2300000-01-01'), ('infinity')
select d from distant where d > timestamp '2027-01-06' order by d
select d from distant where d < timestamptz 'infinity' order by d
drop table distant
-- A dropped column takes its indexes and checks along, and keeps neither its name nor its place
create table shrunk (id serial primary key, a int not null unique check (a < b), b int default 9 check (shrunk.b > 0), "C" text check("C"<>'x'))
insert into shrunk (a, "C") values (1, 'p'), (2, 'q')
select * from shrunk order by id
alter table shrunk drop column a, drop if exists nosuch
select * from shrunk order by id
select a from shrunk
alter table shrunk drop a
insert into shrunk values (7, 1, 'r') returning *
insert into shrunk values (8, 1, 'r', 1)
insert into shrunk values (7, 2, 's') on conflict (id) do update set b = excluded.b returning *
alter table shrunk add a text default 'new'
update shrunk set b = b + 1 where id = 1 returning *
select *, row_to_json(shrunk) from shrunk order by id
select y, z from shrunk s (x, y, z) order by x
create index shrunk_a_key on shrunk (a)
-- Checks follow their columns and their table to other names, and sequences keep theirs
select b, "C" from shrunk order by id
alter table shrunk rename b to swap
alter table shrunk rename column "C" to b
alter table shrunk rename swap to "C"
select b, "C" from shrunk order by id
alter table shrunk rename "C" to "select"
alter table shrunk rename b to a
alter table shrunk rename b to ctid
alter table shrunk rename nosuch to other
alter table shrunk rename to shrunk_pkey
alter table if exists nosuch rename to other
alter table shrunk rename to moved
select * from shrunk
insert into moved (b) values ('x')
insert into moved ("select") values (0)
alter table moved rename id to key
select pg_get_serial_sequence('public.moved', 'key'), pg_get_serial_sequence('"moved"', 'b')
select setval(pg_get_serial_sequence('moved', 'key'), coalesce(max(key), 1), max(key) is not null) from moved
insert into moved default values returning *
select pg_catalog.setval('public.shrunk_id_seq'::regclass, 20, false)
insert into moved default values returning key
select setval('shrunk_id_seq', (select max(key) from moved) + 5), setval(null, 1)
insert into moved default values returning key
select setval('shrunk_id_seq', 0)
select setval('shrunk_id_seq', 2147483648)
select setval('moved_key_seq', 1)
select setval('moved', 1)
select setval('shrunk_id_seq', 2147483647)
insert into moved default values
drop table moved
