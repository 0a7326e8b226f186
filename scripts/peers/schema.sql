-- The least that a ledger needs: balances that cannot go below zero, and statements.
CREATE TABLE accounts (
    id bigint PRIMARY KEY,
    balance bigint NOT NULL CHECK (balance >= 0)
) WITH (fillfactor = 50);

CREATE TABLE transfers (
    id bigint GENERATED ALWAYS AS IDENTITY (CACHE 1000) PRIMARY KEY,
    payer bigint NOT NULL,
    payee bigint NOT NULL,
    amount bigint NOT NULL
);
CREATE INDEX ON transfers (payer);
CREATE INDEX ON transfers (payee);

-- One round trip. Locking in one order rules out deadlocks, and the busier account is locked last.
CREATE FUNCTION pay(payer bigint, payee bigint, amount bigint) RETURNS void AS $$
DECLARE
    first_gains bigint := CASE WHEN payee > payer THEN amount ELSE -amount END;
BEGIN
    INSERT INTO transfers (payer, payee, amount) VALUES (payer, payee, amount);
    UPDATE accounts SET balance = balance + first_gains WHERE id = greatest(payer, payee);
    UPDATE accounts SET balance = balance - first_gains WHERE id = least(payer, payee);
END $$ LANGUAGE plpgsql;

-- Lets go of the locks at once, and waits for the standbys with a second commit. The payer is still
-- answered only after three disks, but others can read a balance that a failover would undo.
CREATE PROCEDURE pay_unlocking_early(payer bigint, payee bigint, amount bigint) AS $$
BEGIN
    SET LOCAL synchronous_commit = off;
    PERFORM pay(payer, payee, amount);
    COMMIT;
    PERFORM pg_logical_emit_message(true, '', '');
END $$ LANGUAGE plpgsql;

CREATE FUNCTION wrong_balances(opening bigint) RETURNS bigint AS $$
    SELECT count(*) FROM accounts
    LEFT JOIN (SELECT payer AS id, sum(amount) AS paid FROM transfers GROUP BY 1) debits USING (id)
    LEFT JOIN (SELECT payee AS id, sum(amount) AS got FROM transfers GROUP BY 1) credits USING (id)
    WHERE balance <> opening - coalesce(paid, 0) + coalesce(got, 0)
$$ LANGUAGE sql;
