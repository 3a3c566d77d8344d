// Asks the card network, stores its answer in PostgreSQL, and triggers a declined payment.
'use strict';

const http = require('node:http');
const { trigger } = require('@dalmora-pay/retrace-otel');
const { Pool } = require('pg');
const { applyDelay } = require('./delay');

const database = new Pool({ connectionString: process.env.DATABASE_URL });

/** @param {URLSearchParams} query */
async function authorizePayment(query) {
  await applyDelay(query);
  const { status } = await fetch(`${process.env.CARD_NETWORK_URL}?${query}`, { method: 'POST' });
  await database.query('INSERT INTO events VALUES ($1, $2)', ['authorization', status]);
  if (status !== 200) void trigger('payment_failed').then((result) => console.log('trigger:', result));
  return status;
}

const server = http.createServer(async (request, response) => {
  try {
    response.statusCode = await authorizePayment(new URLSearchParams(request.url?.split('?')[1]));
  } catch (error) {
    console.error(error);
    response.statusCode = 502;
  }
  response.end();
});
server.keepAliveTimeout = 0; // nginx closes idle connections.
server.listen(Number(process.env.PORT), '127.0.0.1');
