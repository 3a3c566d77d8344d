// Destroys two sent requests with the refusal of a third one to the same address. Each has its case as its path.
'use strict';

const { once } = require('node:events');
const http = require('node:http');

async function runRequests() {
  const server = http.createServer().listen(0, '127.0.0.1');
  await once(server, 'listening');
  const options = { host: '127.0.0.1', port: server.address().port, method: 'POST', agent: new http.Agent({ keepAlive: true }) };
  async function startRequest(path) {
    const request = http.request({ ...options, path });
    request.write('a body with no end');
    return [request, (await once(server, 'request'))[1]];
  }

  const [answered, response] = await startRequest('/answered');
  answered.on('response', (message) => message.resume()).end();
  response.end();
  await once(options.agent, 'free');
  const sentRequests = [(await startRequest('/pooled'))[0], (await startRequest('/connected'))[0]];
  server.close();
  const [refusal] = await once(http.request({ ...options, path: '/refused' }).end(), 'error');
  await Promise.all(sentRequests.map((request) => once(request.destroy(refusal), 'error')));
  server.closeAllConnections();
}

void runRequests();
