-- Dolt 2.3.0 made the store in programs/ from these statements, with `dolt backup sync`.
create table t(id int primary key, v int); create table audit(id int); create table g(id int primary key, a int);
insert into g values (1,1);
create trigger note after insert on t for each row insert into audit values (new.id);
delimiter //
create procedure bump(in n int) begin update t set v = v + n; select count(*) from t; end//
delimiter ;
create event ev on schedule every 1 day disable do delete from audit;
insert into t values (1,1);
call dolt_commit('-Am','one'); call dolt_branch('gen'); call dolt_branch('release');
-- The merge leaves g with a generated column that reads a column which has been renamed.
alter table g rename column a to b; call dolt_commit('-am','rename');
call dolt_checkout('gen'); alter table g add column c int as (a+1); call dolt_commit('-am','gen');
call dolt_checkout('main'); call dolt_merge('gen');
