package driver;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.catalina.startup.Tomcat;

/** Servers for one request. Each returns the tracestate header that its handler sees. */
final class Servers {
  private Servers() {}

  static String serveWithTomcat(Map<String, String> headers) throws Exception {
    final CompletableFuture<String> header = new CompletableFuture<>();
    Tomcat tomcat = new Tomcat();
    tomcat.setBaseDir(System.getenv("TMPDIR"));
    tomcat.setPort(0);
    tomcat.getConnector().setProperty("address", "127.0.0.1");
    HttpServlet servlet =
        new HttpServlet() {
          @Override
          protected void doGet(HttpServletRequest request, HttpServletResponse response) {
            header.complete(request.getHeader("tracestate"));
          }
        };
    Tomcat.addServlet(tomcat.addContext("", null), "servlet", servlet).addMapping("/");
    tomcat.start();
    sendRequest(tomcat.getConnector().getLocalPort(), headers);
    return header.get();
  }

  static String serveWithNetty(Map<String, String> headers) throws Exception {
    CompletableFuture<String> header = new CompletableFuture<>();
    SimpleChannelInboundHandler<HttpRequest> handler =
        new SimpleChannelInboundHandler<>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
            header.complete(request.headers().get("tracestate"));
            Object response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_0, HttpResponseStatus.OK);
            context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
          }
        };
    ServerBootstrap server = new ServerBootstrap().group(new NioEventLoopGroup(1));
    server.channel(NioServerSocketChannel.class);
    server.childHandler(
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            channel.pipeline().addLast(new HttpServerCodec()).addLast(handler);
          }
        });
    Channel listener = server.bind("127.0.0.1", 0).sync().channel();
    sendRequest(((InetSocketAddress) listener.localAddress()).getPort(), headers);
    return header.get();
  }

  /** Uses a plain socket, because the Java agent would replace the headers of an HTTP client. */
  private static void sendRequest(int port, Map<String, String> headers) throws IOException {
    StringBuilder request = new StringBuilder("GET / HTTP/1.0\r\n");
    headers.forEach((name, value) -> request.append(name + ": " + value + "\r\n"));
    try (Socket socket = new Socket("127.0.0.1", port)) {
      socket.getOutputStream().write((request + "\r\n").getBytes(StandardCharsets.UTF_8));
      socket.getInputStream().readAllBytes();
    }
  }
}
