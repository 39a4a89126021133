-- The store id is drawn with the row, so that it names this database's sessions and no others.
CREATE TABLE gateways (
  name     text PRIMARY KEY,
  store_id bigint NOT NULL DEFAULT 1 + floor(random() * 2 ^ 52)
);

CREATE TABLE sessions (
  id       bigint PRIMARY KEY,
  gateway  text   NOT NULL,
  worker   bigint NOT NULL,
  -- Ticket, offsets, partial input and unacknowledged output.
  snapshot bytea  COMPRESSION lz4 NOT NULL
) WITH (fillfactor = 50);
CREATE INDEX ON sessions (gateway, worker);

-- Acknowledged messages that were waiting when their connection ended, for a person to settle.
CREATE TABLE undelivered (
  session bigint NOT NULL,
  input   bytea  NOT NULL
);
