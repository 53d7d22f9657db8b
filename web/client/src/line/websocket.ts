import { type Dial, failingQuietly, refused, sendOrDrop, webSocketUrl } from "./line.js";

/** A browser's. It cannot pin a certificate. */
export const dialWebSocket: Dial = failingQuietly((route, listener) => {
  if (route.mustPin) return refused(listener);
  const socket = new WebSocket(webSocketUrl(route));
  socket.binaryType = "arraybuffer";
  socket.onopen = () => listener.opened("WebSocket");
  socket.onmessage = ({ data }) => listener.received(new Uint8Array(data));
  socket.onclose = () => listener.closed();
  return {
    send: (packet) => sendOrDrop(socket, packet),
    close() {
      socket.onopen = socket.onmessage = socket.onclose = null;
      socket.close();
    },
  };
});
