//! Questions to the kernel about its cards, routes and neighbours.

use std::io;
use std::net::IpAddr;
use std::os::fd::OwnedFd;

use anyhow::Context;
use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::link::{LinkAttribute, LinkLayerType, LinkMessage};
use netlink_packet_route::neighbour::{NeighbourAttribute, NeighbourMessage};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage, RouteType};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};
use rustix::io::Errno;
use rustix::net::netlink::SocketAddrNetlink;
use rustix::net::{RecvFlags, SendFlags, SocketFlags, SocketType, bind, recv, send, socket_with};

pub type Mac = [u8; 6];

/// A network interface.
#[derive(Clone, Copy)]
pub struct Card {
    pub index: u32,
    pub mac: Mac,
}

pub struct Netlink {
    socket: OwnedFd,
    buffer: Vec<u8>,
}

impl Netlink {
    pub fn open() -> io::Result<Netlink> {
        Ok(Netlink { socket: socket(0)?, buffer: vec![0; 16 << 10] })
    }

    pub fn card(&mut self, name: &str) -> anyhow::Result<Card> {
        let mut question = LinkMessage::default();
        question.attributes.push(LinkAttribute::IfName(name.into()));
        let Some(Message::NewLink(link)) = self.ask(Message::GetLink(question)) else {
            anyhow::bail!("this machine has no network interface called `{name}`; `ip link` lists them");
        };
        ethernet(&link).with_context(|| format!("{name} is not Ethernet"))
    }

    /// With its present hardware address.
    pub fn card_again(&mut self, card: Card) -> Card {
        let mut question = LinkMessage::default();
        question.header.index = card.index;
        let Some(Message::NewLink(link)) = self.ask(Message::GetLink(question)) else { return card };
        ethernet(&link).unwrap_or(card)
    }

    /// None unless the kernel would send such a packet through `card` as it is.
    pub fn next_hop(&mut self, card: Card, from: IpAddr, to: IpAddr) -> Option<IpAddr> {
        let (mut question, bits) = (RouteMessage::default(), if to.is_ipv4() { 32 } else { 128 });
        question.header.address_family = family(to);
        (question.header.source_prefix_length, question.header.destination_prefix_length) = (bits, bits);
        question.attributes =
            vec![RouteAttribute::Source(from.into()), RouteAttribute::Destination(to.into())];
        let Message::NewRoute(route) = self.ask(Message::GetRoute(question))? else { return None };
        let (mut next, mut is_ours) = (to, false);
        for attribute in route.attributes {
            match attribute {
                RouteAttribute::Oif(index) => is_ours = index == card.index,
                RouteAttribute::Gateway(RouteAddress::Inet(router)) => next = router.into(),
                RouteAttribute::Gateway(RouteAddress::Inet6(router)) => next = router.into(),
                RouteAttribute::Via(_) | RouteAttribute::Encap(_) => return None,
                _ => {}
            }
        }
        (is_ours && route.header.kind == RouteType::Unicast).then_some(next)
    }

    /// The kernel gives a hardware address only while it would use that itself.
    pub fn neighbour(&mut self, card: Card, address: IpAddr) -> Option<Mac> {
        let mut question = NeighbourMessage::default();
        (question.header.family, question.header.ifindex) = (family(address), card.index);
        question.attributes.push(NeighbourAttribute::Destination(address.into()));
        let Message::NewNeighbour(found) = self.ask(Message::GetNeighbour(question))? else { return None };
        found.attributes.iter().find_map(|attribute| match attribute {
            NeighbourAttribute::LinkLayerAddress(mac) => mac[..].try_into().ok(),
            _ => None,
        })
    }

    /// The kernel has answered by the time that it has been asked, so this never waits.
    fn ask(&mut self, question: Message) -> Option<Message> {
        let mut header = NetlinkHeader::default();
        header.flags = NLM_F_REQUEST;
        let mut bytes = Vec::new();
        NetlinkMessage::new(header, NetlinkPayload::from(question)).emit(&mut bytes).ok()?;
        send(&self.socket, &bytes, SendFlags::empty()).ok()?;
        let (length, _) = recv(&self.socket, &mut self.buffer[..], RecvFlags::empty()).ok()?;
        match NetlinkMessage::deserialize(&self.buffer[..length]).ok()?.payload {
            NetlinkPayload::InnerMessage(answer) => Some(answer),
            _ => None,
        }
    }
}

/// Hears of anything that may change a route.
pub struct Changes(OwnedFd);

impl Changes {
    pub fn watch() -> io::Result<Changes> {
        // RTNLGRP_: LINK, IPV4_IFADDR, IPV4_ROUTE, IPV4_RULE, IPV6_ROUTE, IPV6_RULE and NEXTHOP.
        socket([1, 5, 7, 8, 11, 19, 32].into_iter().map(|group| 1 << (group - 1)).sum()).map(Changes)
    }

    /// Whether there has been any since the last call.
    pub fn take(&mut self) -> bool {
        let next = || recv(&self.0, &mut [0u8; 0], RecvFlags::empty());
        std::iter::repeat_with(next).take_while(|heard| matches!(heard, Ok(_) | Err(Errno::NOBUFS))).count()
            > 0
    }
}

fn socket(groups: u32) -> io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = socket_with(rustix::net::AddressFamily::NETLINK, SocketType::RAW, flags, None)?;
    bind(&socket, &SocketAddrNetlink::new(0, groups))?;
    Ok(socket)
}

fn ethernet(link: &LinkMessage) -> Option<Card> {
    let mac = link.attributes.iter().find_map(|attribute| match attribute {
        LinkAttribute::Address(mac) => mac[..].try_into().ok(),
        _ => None,
    })?;
    (link.header.link_layer_type == LinkLayerType::Ether).then_some(Card { index: link.header.index, mac })
}

fn family(address: IpAddr) -> AddressFamily {
    if address.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 }
}
