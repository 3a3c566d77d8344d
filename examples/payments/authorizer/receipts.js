// Consumes the queue "receipts" and stores each message in PostgreSQL.
'use strict';

const net = require('node:net');
const amqp = require('amqplib');
const { Pool } = require('pg');
const { applyDelay } = require('./delay');

const database = new Pool({ connectionString: process.env.DATABASE_URL });

async function consumeReceipts() {
  const channel = await (await amqp.connect(String(process.env.BROKER_URL))).createChannel();
  await channel.assertQueue('receipts');
  await channel.consume('receipts', async (message) => {
    if (!message) return;
    await applyDelay(new URLSearchParams(message.content.toString()));
    await database.query('INSERT INTO events VALUES ($1, $2)', ['receipt', message.content.toString()]);
    channel.ack(message);
  });
  net.createServer((socket) => socket.destroy()).listen(Number(process.env.PORT), '127.0.0.1'); // The readiness check.
}

void consumeReceipts();
