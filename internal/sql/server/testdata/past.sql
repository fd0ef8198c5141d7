-- Dolt 2.3.0 made the store in past/ from these statements, with `dolt backup sync`.
create table t (id int primary key, name varchar(20), n int);
create table bag (a int, b varchar(10));
create table old (a int, b varchar(10), c int, primary key (b, a));
create table rekeyed (a int primary key, b int not null);
insert into t values (1,'a',10),(2,'b',20),(3,'c',null);
insert into bag values (1,'x'),(1,'x'),(2,'y');
insert into old values (1,'p',1),(2,'p',2),(1,'q',3);
insert into rekeyed values (1,2);
create view v as select id, name from t;
call dolt_commit('-Am','one','--date','2024-01-01T00:00:00');
call dolt_tag('v1');
update t set n=11 where id=1; delete from t where id=2; insert into t values (4,'d',40);
insert into bag values (1,'x'),(3,'z'); delete from bag where a=2;
call dolt_commit('-Am','two','--date','2024-01-02T00:00:00');
call dolt_checkout('-b','side');
update t set name='C' where id=3; insert into t values (5,'e',50);
create or replace view v as select id, n from t;
create view sideonly as select count(*) c from v;
call dolt_commit('-Am','side one','--date','2024-01-03T00:00:00');
call dolt_checkout('main');
update t set n=41 where id=4;
update old set c=9 where a=2;
call dolt_commit('-Am','three','--date','2024-01-04T00:00:00');
call dolt_branch('early');
call dolt_merge('side','--no-commit');
call dolt_commit('-Am','merge','--date','2024-01-05T00:00:00');
alter table t add column extra text; update t set extra='long' where id=1;
rename table old to renamed;
alter table rekeyed drop primary key; alter table rekeyed add primary key (b);
call dolt_commit('-Am','reshape','--date','2024-01-06T00:00:00');
call dolt_tag('v2');
alter table t rename column name to label; alter table t drop column n;
update renamed set c=7 where b='q'; insert into rekeyed values (3,4);
create table docs (id int primary key, title varchar(50), body text, fulltext key words (title, body));
insert into docs values (1,'River maps','the river bends north'),(2,'Roads','a road by the river'),(3,'Rail','tracks and stations');
create table notes (body varchar(100), fulltext key words (body));
insert into notes values ('green hill'),('blue lake'),('green lake');
create table rich (id int primary key, body text, j json, d decimal(6,2), e enum('a','b'), ts timestamp, dt date, tm time, f float, b blob, g point, fulltext key words (body));
insert into rich values (1,concat('wide river ',repeat('x ',4000)),'{"b":1,"a":[2]}',1.50,'b','2024-01-01 10:00:00','2024-02-03','10:11:12',1.5,'bytes',point(1,2));
create table tiles (z int, x int, v varchar(9), primary key (z, x));
insert into tiles with recursive n(i) as (select 0 union all select i+1 from n where i<899) select i div 300, i mod 300, 'old' from n;
call dolt_commit('-Am','rename','--date','2024-01-07T00:00:00');
drop table bag;
update tiles set v='new' where x mod 100 = 7; update docs set body='a road by the lake' where id=2;
update t set label='A' where id=1;
delimiter //
create procedure labels(low int) select id, label from t where id >= low order by id//
create procedure total(out result int) begin declare i int default 0; set result = 0; while i < 5 do set i = i + 1; set result = result + (select count(*) from t where id <= i); end while; end//
create procedure walk() begin declare done int default 0; declare x, s int default 0; declare c cursor for select id from t; declare continue handler for not found set done = 1; open c; l: loop fetch c into x; if done then leave l; end if; set s = s + x; end loop; close c; select s; end//
create procedure nested() call labels(4)//
create procedure adds() insert into t (id) values (99)//
create procedure branches() call dolt_branch('made')//
create procedure commits() begin select 1; commit; end//
create procedure forever() begin declare i int default 0; l: loop set i = 1; end loop; end//
create procedure sums() select sum(x) from (select 9007199254740993 x union all select 0) n//
create procedure twice() begin select 1; select 2; end//
create procedure again() call again()//
create procedure alike() begin declare i int default 0; while i < 1 do if i = 0 then select sum(label = 'a') x, sum(label = 'A') y from t; end if; set i = 1; end while; end//
create procedure hides() begin declare continue handler for sqlexception set @hid = 1; delete from t; end//
create procedure named(label int) select label//
create procedure many() begin declare x int; select id into x from t; select x; end//
create procedure counts() begin declare i, x, s int default 0; while i < 3 do set i = i + 1; select count(*) into x from t where id <= i; set s = s + x; end while; select s; end//
delimiter ;
call dolt_commit('-Am','last','--date','2024-01-08T00:00:00');
