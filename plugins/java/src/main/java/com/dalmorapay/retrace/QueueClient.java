package com.dalmorapay.retrace;

import com.google.gson.JsonParser;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The socket of docs/formats/queue.md. One thread connects and reads. Another moves the backlog to
 * the queue, and writes wake-ups and triggers.
 */
final class QueueClient {
  private static final int SOCKET_VERSION = 5;
  private static final int LARGE_NAMED_QUEUE = 0x48; // Up to 64 MiB.
  private static final int MAX_SERVICE_NAME_BYTES = 255;
  private static final byte WAKEUP_MESSAGE = 1;
  private static final byte PROPAGATION_MESSAGE = (byte) 0xff;
  private static final int MAX_PROPAGATION_BYTES = 16 << 20;
  private static final int MAX_RETRY_DELAY_MILLIS = 50;
  private static final int PROBE_INTERVAL_MILLIS = 1000;
  private static final int MAX_UNREAD_AGE_MILLIS = 2000;

  /** The queue will not work in this process. */
  private static final class UnusableException extends Exception {
    private static final long serialVersionUID = 1;

    UnusableException(String message) {
      super(message);
    }
  }

  final QueueTriggers triggers;

  private final Agent agent;
  private final Recorder recorder;
  private final Path socketPath;
  private final byte[] service;
  private volatile SocketChannel connection; // Null unless the handshake has succeeded.

  // Only the connecting thread uses these.
  private QueueFile file;
  private long disconnectedMillis;

  QueueClient(Agent agent, Recorder recorder, Path socketPath, String service) {
    this.agent = agent;
    this.recorder = recorder;
    this.socketPath = socketPath.toAbsolutePath();
    this.service = service.getBytes(StandardCharsets.UTF_8);
    triggers = new QueueTriggers(recorder);
  }

  /** Keeps a connection. If it returns, it has switched to OTLP, and the result is the cause. */
  String runWhileUsable() {
    try {
      SocketAddress address = createAddress();
      Threads.createDaemonThread("retrace-queue", this::runSender).start();
      while (true) {
        runConnection(connectWithRetries(address));
      }
    } catch (UnusableException e) {
      triggers.close();
      recorder.switchTransport(null);
      abandonFile();
      return e.getMessage();
    }
  }

  private SocketAddress createAddress() throws UnusableException {
    Path directory = socketPath.getParent();
    if (directory == null || !Files.isDirectory(directory)) {
      throw new UnusableException("the directory of RETRACE_SOCKET=" + socketPath + " is absent");
    }
    try { // The class files are for Java 8.
      Class<?> type = Class.forName("java.net.UnixDomainSocketAddress");
      return (SocketAddress) type.getMethod("of", Path.class).invoke(null, socketPath);
    } catch (ReflectiveOperationException e) {
      throw new UnusableException("the agent's socket needs Java 16");
    }
  }

  /** Gives up if this process has never had a queue and the agent answers only over HTTP. */
  private SocketChannel connectWithRetries(SocketAddress address) throws UnusableException {
    long nextProbeMillis = 0;
    boolean hasHttpAnswer = false;
    for (int delayMillis = 1; ; delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS)) {
      try {
        return connectOnce(address);
      } catch (IOException | RuntimeException | OutOfMemoryError e) {
        recorder.markFailedConnection();
        String cause = "no queue from RETRACE_SOCKET=" + socketPath + ": " + e;
        if (hasHttpAnswer) {
          throw new UnusableException("it gets " + cause);
        }
        if (file == null && Threads.readClockMillis() >= nextProbeMillis) {
          hasHttpAnswer = agent.fetchIdentity();
          nextProbeMillis = Threads.readClockMillis() + PROBE_INTERVAL_MILLIS;
        }
        if (!hasHttpAnswer && delayMillis == MAX_RETRY_DELAY_MILLIS) {
          recorder.log.logWarning("has " + cause);
        }
      }
      Threads.sleepMillis(hasHttpAnswer ? MAX_RETRY_DELAY_MILLIS : delayMillis);
    }
  }

  private SocketChannel connectOnce(SocketAddress address) throws IOException, UnusableException {
    SocketChannel channel = SocketChannel.open(address);
    try {
      performHandshake(channel);
      return channel;
    } catch (IOException | UnusableException | RuntimeException | Error e) {
      channel.close();
      throw e;
    }
  }

  private void performHandshake(SocketChannel channel) throws IOException, UnusableException {
    int nameBytes = Math.min(service.length, MAX_SERVICE_NAME_BYTES);
    ByteBuffer hello = allocateMessage(11 + nameBytes);
    hello.put((byte) SOCKET_VERSION).putLong(file == null ? 0 : file.id);
    hello.put((byte) LARGE_NAMED_QUEUE).put((byte) nameBytes).put(service, 0, nameBytes);
    channel.write(ByteBuffer.wrap(hello.array()));

    ByteBuffer reply = readBytes(channel, 17);
    if (reply.get(0) != SOCKET_VERSION) {
      throw new UnusableException("the agent at " + socketPath + " is of an earlier release");
    }
    long queueId = reply.getLong(1);
    String path = readText(channel, readBytes(channel, 2).getShort(0) & 0xffff);
    if (file != null && file.id == queueId) {
      return;
    }
    QueueFile next;
    try {
      next = new QueueFile(queueId, socketPath.resolveSibling(path));
    } catch (IOException | RuntimeException e) { // Its message has the path, which is a secret.
      throw new UnusableException("it cannot open its queue: " + e.getClass().getSimpleName());
    }
    recorder.switchTransport(next);
    abandonFile();
    file = next;
  }

  /** Reports the loss of what the agent may not have read from the previous queue. */
  private void abandonFile() {
    if (file == null) {
      return;
    }
    recorder.reportLoss(disconnectedMillis - MAX_UNREAD_AGE_MILLIS);
    try {
      file.close();
    } catch (IOException e) {
      recorder.log.logWarning("cannot close its previous queue: " + e.getClass().getSimpleName());
    }
  }

  private void runConnection(SocketChannel channel) {
    try (SocketChannel closing = channel) {
      connection = closing;
      recorder.wakeTransport();
      while (true) {
        readMessage(channel);
      }
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      connection = null;
      disconnectedMillis = Threads.readClockMillis();
      Threads.sleepMillis(1);
    }
  }

  private void readMessage(SocketChannel channel) throws IOException {
    ByteBuffer message = readBytes(channel, 9);
    long number = message.getLong(0);
    if (message.get(8) != PROPAGATION_MESSAGE) {
      triggers.completeTrigger(number, message.get(8));
    } else if (number >= 0 && number <= MAX_PROPAGATION_BYTES) {
      agent.loadPropagation(
          JsonParser.parseString(readText(channel, (int) number)).getAsJsonObject());
    } else {
      throw new IOException("a propagation message has length=" + number);
    }
  }

  /** While the queue is full it polls, because the agent does not announce free space. */
  private void runSender() {
    int delayMillis = 1;
    while (!triggers.isClosed()) {
      try {
        boolean hasProgress = recorder.drainBacklog();
        sendMessages(connection);
        if (hasProgress) {
          delayMillis = 1;
        } else if (recorder.getItemCount() > 0) {
          recorder.awaitWakeup(delayMillis);
          delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS);
        } else {
          recorder.awaitWakeup(Long.MAX_VALUE);
        }
      } catch (IOException | RuntimeException | OutOfMemoryError e) {
        Threads.sleepMillis(delayMillis); // The other thread notices a closed connection.
      }
    }
    recorder.wakeTransport(); // The last wake-up may have been for the exporter.
  }

  private void sendMessages(SocketChannel channel) throws IOException {
    if (channel == null) {
      return;
    }
    if (recorder.claimAgentWakeup()) {
      channel.write(ByteBuffer.wrap(new byte[] {WAKEUP_MESSAGE}));
    }
    for (byte[] message : triggers.takeUnsent(channel)) {
      channel.write(ByteBuffer.wrap(message));
    }
  }

  static ByteBuffer allocateMessage(int byteCount) {
    return ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static ByteBuffer readBytes(SocketChannel channel, int byteCount) throws IOException {
    ByteBuffer message = allocateMessage(byteCount);
    while (message.hasRemaining()) {
      if (channel.read(message) < 0) {
        throw new EOFException("the agent closed the connection");
      }
    }
    return message;
  }

  private static String readText(SocketChannel channel, int byteCount) throws IOException {
    return new String(readBytes(channel, byteCount).array(), StandardCharsets.UTF_8);
  }
}
